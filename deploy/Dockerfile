# From the repository root: docker build -f deploy/Dockerfile --build-arg REVISION=$(git rev-parse HEAD) -t qcommit .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
COPY proto proto
ARG REVISION
RUN CGO_ENABLED=0 go build -trimpath -o /qcommit \
    -ldflags "-X github.com/qcommit/qcommit/internal/platform/buildinfo.linkedRevision=$REVISION" ./cmd/qcommit && mkdir /data
RUN mkdir /root-filesystem && mkdir --mode 1777 /root-filesystem/tmp

FROM scratch
# The object store's certificate is verified against these authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /qcommit /qcommit
COPY --from=build --chown=65532:65532 /data /data
# export keeps its temporary files in /tmp.
COPY --from=build /root-filesystem/ /
USER 65532:65532
ENV QCOMMIT_DATA_DIR=/data QCOMMIT_LISTEN=:7400 QCOMMIT_HTTP_LISTEN=:7401
VOLUME /data
EXPOSE 7400 7401
ENTRYPOINT ["/qcommit"]
CMD ["node"]
