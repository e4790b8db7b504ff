version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/ridgeway-exchange/chainlog
  - local: protoc-gen-connect-go
    out: .
    opt: module=github.com/ridgeway-exchange/chainlog
