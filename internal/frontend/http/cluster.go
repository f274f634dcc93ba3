package http

import (
	"fmt"
	"net/http"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// clusterHeader has the origin ID and the cluster ID: in a response those of the node, and in a request those that
// the client is bound to.
const clusterHeader = "Qcommit-Cluster"

// checkCluster names the node's cluster in the response, and refuses a request for another one. It precedes the
// authentication, because a client takes a refused token as final.
func (s *Server) checkCluster(writer http.ResponseWriter, request *http.Request) *pb.Error {
	var cluster string
	if routes := s.pipeline.Options.GetRoutes(); routes.GetClusterId() != 0 {
		cluster = fmt.Sprintf("%016x-%016x", routes.OriginId, routes.ClusterId)
		writer.Header().Set(clusterHeader, cluster)
	}
	if expected := request.Header.Get(clusterHeader); expected != "" && expected != cluster {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node belongs to cluster %q, but %s is %.40q", cluster, clusterHeader, expected)
	}
	return nil
}
