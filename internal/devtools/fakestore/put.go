package fakestore

import (
	"encoding/base64"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/johannesboyne/gofakes3"
)

const checksumHeader = "X-Amz-Checksum-Crc32c"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// isPlainPut reports whether putObject can serve request: it has a CRC-32C and uses no other feature.
func isPlainPut(request *http.Request) bool {
	header := request.Header
	_, key := splitPath(request)
	return header.Get(checksumHeader) != "" && request.ContentLength >= 0 && len(key) <= gofakes3.KeySizeLimit &&
		header.Get("Content-MD5") == "" && header.Get("If-Match") == "" && header.Get("If-None-Match") == "" &&
		!strings.HasPrefix(header.Get("X-Amz-Content-Sha256"), "STREAMING-")
}

// putObject bypasses gofakes3, which computes the MD5 of every upload and verifies no CRC-32C.
// The ETag is therefore not an MD5, as with SSE-KMS on S3.
func (s *Server) putObject(writer http.ResponseWriter, request *http.Request) error {
	bucket, key := splitPath(request)
	headers := map[string]string{}
	for name := range request.Header {
		headers[name] = request.Header.Get(name)
	}
	staged, err := s.backend.stageObject(bucket, key, headers, request.Body, request.ContentLength,
		crc32.New(castagnoliTable))
	if err != nil {
		return err
	}
	if base64.StdEncoding.EncodeToString(staged.Hash) != request.Header.Get(checksumHeader) {
		s.backend.discardObject(staged)
		return gofakes3.ErrBadDigest
	}
	if current := s.policy.Load(); s.drawFault("late_put", current.LatePutRate) {
		s.tasks.Go(func() {
			if sleepFor(s.ctx, convertMilliseconds(current.LatePutDelayMs)) {
				_ = s.backend.commitObject(staged, nil) // The client already has an error.
			} else {
				s.backend.discardObject(staged)
			}
		})
		return gofakes3.ErrInternal
	}
	writer.Header().Set("ETag", gofakes3.FormatETag(staged.Hash))
	writer.Header().Set(checksumHeader, request.Header.Get(checksumHeader))
	return s.backend.commitObject(staged, nil)
}
