package http

import (
	"encoding/json"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func decodeIssueToken(body []byte) (backend.Message, messageEncoding, error) {
	request := new(pb.IssueTokenRequest)
	return request, encodingJSON, decodeObject(body, jsonField{"name", &request.Name}, jsonField{"role", &request.Role},
		jsonField{"prefix", &request.Prefix}, jsonField{"ttl_ms", &request.TtlMs},
		jsonField{"retry_secret", &request.RetrySecret})
}

func decodeRevokeToken(body []byte) (backend.Message, messageEncoding, error) {
	request := new(pb.RevokeTokenRequest)
	return request, encodingJSON, decodeObject(body, jsonField{"name", &request.Name},
		jsonField{"dry_run", &request.DryRun}, jsonField{"token_id", &request.TokenId})
}

func decodeListTokens(body []byte) (backend.Message, messageEncoding, error) {
	request := new(pb.ListTokensRequest)
	return request, encodingJSON, decodeObject(body, jsonField{"cursor", &request.Cursor},
		jsonField{"limit", &request.Limit})
}

// appendTokenResponse is appendResponse for the token API.
func appendTokenResponse(body []byte, response backend.Message) ([]byte, error) {
	var object map[string]any
	switch response := response.(type) {
	case *pb.IssueTokenResponse:
		object = messagetext.ConvertIssuedToken(response)
	case *pb.ListTokensResponse:
		object = messagetext.ConvertTokens(response.Tokens, response.Cursor)
	case *pb.RevokeTokenResponse:
		if object = map[string]any{"revoked": response.Revoked}; response.TokenId != "" {
			object["token_id"] = response.TokenId
		}
	}
	encoded, err := json.Marshal(object)
	return append(append(body, encoded...), '\n'), err
}
