package grpc

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// healthServer reports the same state as GET /readyz.
type healthServer struct {
	health.UnimplementedHealthServer
	server *Server
}

func (h *healthServer) getStatus(service string) health.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != pb.Sessions_ServiceDesc.ServiceName:
		return health.HealthCheckResponse_SERVICE_UNKNOWN
	case h.server.pipeline.GetReadiness() != nil:
		return health.HealthCheckResponse_NOT_SERVING
	default:
		return health.HealthCheckResponse_SERVING
	}
}

// Check implements health.HealthServer.
func (h *healthServer) Check(
	_ context.Context, request *health.HealthCheckRequest,
) (*health.HealthCheckResponse, error) {
	current := h.getStatus(request.Service)
	if current == health.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "service %.200q is unknown", request.Service)
	}
	return &health.HealthCheckResponse{Status: current}, nil
}

// Watch implements health.HealthServer. It ends at shutdown, after it has sent NOT_SERVING.
func (h *healthServer) Watch(request *health.HealthCheckRequest, stream health.Health_WatchServer) error {
	previous := health.HealthCheckResponse_UNKNOWN
	for {
		isDraining := h.server.pipeline.GetDrainContext().Err() != nil
		if current := h.getStatus(request.Service); current != previous {
			if err := stream.Send(&health.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			previous = current
		}
		if isDraining {
			return ConvertError(frontend.ErrDraining)
		}
		select {
		case <-stream.Context().Done():
			return stream.Context().Err()
		case <-h.server.pipeline.GetDrainContext().Done():
		case <-time.After(timeouts.HealthWatchInterval):
		}
	}
}
