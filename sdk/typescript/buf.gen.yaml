version: v2
inputs:
  - proto_file: ../../proto/qcommit/v1/sessions.proto
plugins:
  - local: node_modules/.bin/protoc-gen-ts_proto
    out: test/generated
    opt:
      - forceLong=bigint
      - outputJsonMethods=false
      - outputPartialMethods=false
      - outputServices=none
      - annotateFilesWithVersion=false
