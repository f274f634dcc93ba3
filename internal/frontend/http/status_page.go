package http

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxTableRows bounds the node and partition tables.
const maxTableRows = 100

//go:embed status_page.html
var statusPageSource string

var getStatusPageTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("status").Parse(statusPageSource))
})

type statusPage struct {
	statusview.View
	Host, Time, ScriptNonce string
	MaxRowCount             int
	// NodeProblems are failures to get the status or the metrics, and the reason for not being ready.
	NodeProblems []string
	Cluster      *pb.ClusterStatus
	Activity     activity
}

func (s *Server) serveStatusPage(writer http.ResponseWriter, request *http.Request, _ *security.Principal) error {
	ctx, cancel := context.WithTimeout(request.Context(), timeouts.HTTPStatus)
	defer cancel()
	page := statusPage{Host: request.Host, ScriptNonce: rand.Text(), MaxRowCount: maxTableRows}
	status, statusError := s.options.GetStatus(ctx)
	page.Cluster, _ = status.(*pb.ClusterStatus)
	page.View = statusview.New(page.Cluster)
	page.Time = time.Now().UTC().Format(time.DateTime)
	var metricsError error
	page.Activity, metricsError = s.activity.measure(s.options.Gatherer, time.Now())
	for _, err := range []error{s.pipeline.GetReadiness(), statusError, metricsError} {
		if err != nil {
			page.NodeProblems = append(page.NodeProblems, err.Error())
		}
	}
	var body bytes.Buffer
	if err := getStatusPageTemplate().Execute(&body, page); err != nil {
		return err
	}
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; "+
		"script-src 'nonce-"+page.ScriptNonce+"'; connect-src 'self'; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	s.writeBody(writer, http.StatusOK, "text/html; charset=utf-8", body.Bytes())
	return nil
}
