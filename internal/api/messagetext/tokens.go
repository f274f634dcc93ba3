package messagetext

import pb "github.com/qcommit/qcommit/proto/qcommitv1"

// ConvertIssuedToken returns the JSON object of response.
func ConvertIssuedToken(response *pb.IssueTokenResponse) map[string]any {
	return addExpiryTime(map[string]any{"token": response.Token}, response.ExpiryTime)
}

// ConvertTokens returns the JSON object of a page of tokens. It omits an empty cursor.
func ConvertTokens(tokens []*pb.TokenSummary, cursor string) map[string]any {
	objects := make([]map[string]any, len(tokens))
	for index, token := range tokens {
		objects[index] = addExpiryTime(
			map[string]any{"name": token.Name, "role": token.Role, "prefix": token.Prefix}, token.ExpiryTime)
	}
	if cursor == "" {
		return map[string]any{"tokens": objects}
	}
	return map[string]any{"tokens": objects, "cursor": cursor}
}

func addExpiryTime(object map[string]any, microseconds int64) map[string]any {
	if microseconds != 0 {
		object["expiry_time"] = string(AppendTime(nil, microseconds))
	}
	return object
}
