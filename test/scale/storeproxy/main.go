// Command storeproxy spreads one bucket over several fake stores, for measurements whose inflow exceeds
// the network of one machine. Each node's machine runs one:
//
//	storeproxy 127.0.0.1:9000 STORE1:9000 STORE2:9000 ...
//
// It routes by the partition range in a key, so a listing across partitions, as in an export, is
// incomplete. The deletes of one call go to every store.
package main

import (
	"bytes"
	"hash/crc32"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"regexp"
	"time"
)

var rangePattern = regexp.MustCompile(`objects/[0-9a-f]{16}-[0-9a-f]{16}`)

type router []http.Handler

func (stores router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	if !query.Has("delete") {
		partition := rangePattern.FindString(request.URL.Path + query.Get("prefix"))
		stores[crc32.ChecksumIEEE([]byte(partition))%uint32(len(stores))].ServeHTTP(writer, request)
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	var response *httptest.ResponseRecorder
	for _, store := range stores {
		request.Body, response = io.NopCloser(bytes.NewReader(body)), httptest.NewRecorder()
		store.ServeHTTP(response, request)
		if response.Code != http.StatusOK {
			break
		}
	}
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer) // The only failure is a closed connection.
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: storeproxy LISTEN_ADDRESS STORE_ADDRESS...")
	}
	var stores router
	for _, address := range os.Args[2:] {
		stores = append(stores, &httputil.ReverseProxy{
			Rewrite: func(request *httputil.ProxyRequest) {
				request.Out.URL.Scheme, request.Out.URL.Host = "http", address
			},
			Transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 15 * time.Second},
		})
	}
	log.Fatal((&http.Server{Addr: os.Args[1], Handler: stores, ReadHeaderTimeout: time.Minute}).ListenAndServe())
}
