package fakestore

import (
	"encoding/xml"
	"hash/crc32"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"
)

// copyObject bypasses gofakes3, which never closes the source. A copy takes as long as a transfer on one connection,
// but counts as neither an upload nor a download.
func (s *Server) copyObject(writer http.ResponseWriter, request *http.Request) error {
	sourcePath, err := url.PathUnescape(request.Header.Get("X-Amz-Copy-Source"))
	if err != nil {
		return gofakes3.ErrInvalidArgument
	}
	sourceBucket, sourceKey, _ := strings.Cut(strings.TrimPrefix(sourcePath, "/"), "/")
	source, err := s.backend.GetObject(sourceBucket, sourceKey, nil)
	if err != nil {
		return err
	}
	defer source.Contents.Close()
	if rate := s.policy.Load().ConnectionBytesPerS; rate > 0 {
		sleepFor(request.Context(), time.Duration(source.Size)*time.Second/time.Duration(rate))
	}
	bucket, key := splitPath(request)
	staged, err := s.backend.stageObject(
		bucket, key, source.Metadata, source.Contents, source.Size, crc32.New(castagnoliTable))
	if err == nil {
		err = s.backend.commitObject(staged, nil)
	}
	if err != nil {
		return err
	}
	return xml.NewEncoder(writer).Encode(gofakes3.CopyObjectResult{
		ETag: gofakes3.FormatETag(staged.Hash), LastModified: gofakes3.NewContentTime(staged.Modified),
	})
}
