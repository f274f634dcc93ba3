package server

import (
	"context"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A cursor must work on every node, so responses have the cursors of release 0.3.0 until all nodes are upgraded.

func (s *Server) isCursorFormatEnabled() bool {
	return s.options.IsCursorFormatEnabled != nil && s.options.IsCursorFormatEnabled()
}

// setClusterID completes a page of the backend, which is nil after an error.
func (s *Server) setClusterID(page *pb.ReadResponse) {
	if page != nil && s.isCursorFormatEnabled() {
		page.ClusterId = s.options.GetRoutes().GetClusterId()
	}
}

func (s *Server) readLocalPage(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	page, err := s.options.Backend.Read(ctx, request)
	s.setClusterID(page)
	return page, err
}

func (s *Server) listSessions(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	response, err := s.forwarder.List(ctx, request)
	if err == nil && !s.isCursorFormatEnabled() {
		response.Cursor = strings.TrimPrefix(response.Cursor, backend.RecentCursorMarker)
	}
	return response, err
}
