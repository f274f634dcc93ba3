from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ListOrder(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    LIST_ORDER_UNSPECIFIED: _ClassVar[ListOrder]
    LIST_ORDER_RECENT: _ClassVar[ListOrder]

class ErrorCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ERROR_CODE_UNSPECIFIED: _ClassVar[ErrorCode]
    ERROR_CODE_INVALID_ARGUMENT: _ClassVar[ErrorCode]
    ERROR_CODE_TOO_LARGE: _ClassVar[ErrorCode]
    ERROR_CODE_UNAUTHENTICATED: _ClassVar[ErrorCode]
    ERROR_CODE_PERMISSION_DENIED: _ClassVar[ErrorCode]
    ERROR_CODE_NOT_FOUND: _ClassVar[ErrorCode]
    ERROR_CODE_VERSION_CONFLICT: _ClassVar[ErrorCode]
    ERROR_CODE_COMMIT_ID_REUSED: _ClassVar[ErrorCode]
    ERROR_CODE_BUFFER_FULL: _ClassVar[ErrorCode]
    ERROR_CODE_UNAVAILABLE: _ClassVar[ErrorCode]
    ERROR_CODE_STORE_UNAVAILABLE: _ClassVar[ErrorCode]
    ERROR_CODE_OUTCOME_UNKNOWN: _ClassVar[ErrorCode]
    ERROR_CODE_NOT_LEADER: _ClassVar[ErrorCode]
    ERROR_CODE_DATA_LOSS: _ClassVar[ErrorCode]
    ERROR_CODE_OUT_OF_ORDER: _ClassVar[ErrorCode]
    ERROR_CODE_WRITER_FENCED: _ClassVar[ErrorCode]
    ERROR_CODE_SESSION_CLOSED: _ClassVar[ErrorCode]
    ERROR_CODE_SEQUENCE_GAP: _ClassVar[ErrorCode]
LIST_ORDER_UNSPECIFIED: ListOrder
LIST_ORDER_RECENT: ListOrder
ERROR_CODE_UNSPECIFIED: ErrorCode
ERROR_CODE_INVALID_ARGUMENT: ErrorCode
ERROR_CODE_TOO_LARGE: ErrorCode
ERROR_CODE_UNAUTHENTICATED: ErrorCode
ERROR_CODE_PERMISSION_DENIED: ErrorCode
ERROR_CODE_NOT_FOUND: ErrorCode
ERROR_CODE_VERSION_CONFLICT: ErrorCode
ERROR_CODE_COMMIT_ID_REUSED: ErrorCode
ERROR_CODE_BUFFER_FULL: ErrorCode
ERROR_CODE_UNAVAILABLE: ErrorCode
ERROR_CODE_STORE_UNAVAILABLE: ErrorCode
ERROR_CODE_OUTCOME_UNKNOWN: ErrorCode
ERROR_CODE_NOT_LEADER: ErrorCode
ERROR_CODE_DATA_LOSS: ErrorCode
ERROR_CODE_OUT_OF_ORDER: ErrorCode
ERROR_CODE_WRITER_FENCED: ErrorCode
ERROR_CODE_SESSION_CLOSED: ErrorCode
ERROR_CODE_SEQUENCE_GAP: ErrorCode

class CommitRequest(_message.Message):
    __slots__ = ("session_id", "messages", "commit_id", "expected_version", "truncate_from", "trim_before", "payload", "metadata", "acquire_writer", "writer_epoch", "sequence", "close", "ttl_ms", "original_time", "expected_commit_id", "owns_epoch")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VERSION_FIELD_NUMBER: _ClassVar[int]
    TRUNCATE_FROM_FIELD_NUMBER: _ClassVar[int]
    TRIM_BEFORE_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    ACQUIRE_WRITER_FIELD_NUMBER: _ClassVar[int]
    WRITER_EPOCH_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    CLOSE_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    ORIGINAL_TIME_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_COMMIT_ID_FIELD_NUMBER: _ClassVar[int]
    OWNS_EPOCH_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    messages: _containers.RepeatedScalarFieldContainer[bytes]
    commit_id: str
    expected_version: int
    truncate_from: int
    trim_before: int
    payload: bytes
    metadata: bytes
    acquire_writer: bool
    writer_epoch: int
    sequence: int
    close: bool
    ttl_ms: int
    original_time: int
    expected_commit_id: str
    owns_epoch: bool
    def __init__(self, session_id: _Optional[str] = ..., messages: _Optional[_Iterable[bytes]] = ..., commit_id: _Optional[str] = ..., expected_version: _Optional[int] = ..., truncate_from: _Optional[int] = ..., trim_before: _Optional[int] = ..., payload: _Optional[bytes] = ..., metadata: _Optional[bytes] = ..., acquire_writer: _Optional[bool] = ..., writer_epoch: _Optional[int] = ..., sequence: _Optional[int] = ..., close: _Optional[bool] = ..., ttl_ms: _Optional[int] = ..., original_time: _Optional[int] = ..., expected_commit_id: _Optional[str] = ..., owns_epoch: _Optional[bool] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ("version", "first_index", "next_index", "commit_time", "writer_epoch", "duplicate")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    NEXT_INDEX_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_FIELD_NUMBER: _ClassVar[int]
    WRITER_EPOCH_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    version: int
    first_index: int
    next_index: int
    commit_time: int
    writer_epoch: int
    duplicate: bool
    def __init__(self, version: _Optional[int] = ..., first_index: _Optional[int] = ..., next_index: _Optional[int] = ..., commit_time: _Optional[int] = ..., writer_epoch: _Optional[int] = ..., duplicate: _Optional[bool] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ("session_id", "commit_id", "expected_version", "ignores_appends", "writer_epoch")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    COMMIT_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VERSION_FIELD_NUMBER: _ClassVar[int]
    IGNORES_APPENDS_FIELD_NUMBER: _ClassVar[int]
    WRITER_EPOCH_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    commit_id: str
    expected_version: int
    ignores_appends: bool
    writer_epoch: int
    def __init__(self, session_id: _Optional[str] = ..., commit_id: _Optional[str] = ..., expected_version: _Optional[int] = ..., ignores_appends: _Optional[bool] = ..., writer_epoch: _Optional[int] = ...) -> None: ...

class DeleteResponse(_message.Message):
    __slots__ = ("deleted",)
    DELETED_FIELD_NUMBER: _ClassVar[int]
    deleted: bool
    def __init__(self, deleted: _Optional[bool] = ...) -> None: ...

class DeletePrefixRequest(_message.Message):
    __slots__ = ("prefix", "cursor", "dry_run")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    cursor: str
    dry_run: bool
    def __init__(self, prefix: _Optional[str] = ..., cursor: _Optional[str] = ..., dry_run: _Optional[bool] = ...) -> None: ...

class DeletePrefixResponse(_message.Message):
    __slots__ = ("matched_count", "deleted_count", "skipped_count", "cursor", "start_cursor")
    MATCHED_COUNT_FIELD_NUMBER: _ClassVar[int]
    DELETED_COUNT_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_COUNT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    START_CURSOR_FIELD_NUMBER: _ClassVar[int]
    matched_count: int
    deleted_count: int
    skipped_count: int
    cursor: str
    start_cursor: str
    def __init__(self, matched_count: _Optional[int] = ..., deleted_count: _Optional[int] = ..., skipped_count: _Optional[int] = ..., cursor: _Optional[str] = ..., start_cursor: _Optional[str] = ...) -> None: ...

class WatchTicketRequest(_message.Message):
    __slots__ = ("session_id", "expires_in_ms")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_IN_MS_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    expires_in_ms: int
    def __init__(self, session_id: _Optional[str] = ..., expires_in_ms: _Optional[int] = ...) -> None: ...

class WatchTicketResponse(_message.Message):
    __slots__ = ("ticket", "expiry_time")
    TICKET_FIELD_NUMBER: _ClassVar[int]
    EXPIRY_TIME_FIELD_NUMBER: _ClassVar[int]
    ticket: str
    expiry_time: int
    def __init__(self, ticket: _Optional[str] = ..., expiry_time: _Optional[int] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("session_id", "from_index", "last_count", "limit", "after_version", "wait_ms", "size_limit", "accepts_payloads", "with_commit_times", "push_credit", "with_metadata", "with_truncations", "known_version")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    FROM_INDEX_FIELD_NUMBER: _ClassVar[int]
    LAST_COUNT_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    AFTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    SIZE_LIMIT_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_PAYLOADS_FIELD_NUMBER: _ClassVar[int]
    WITH_COMMIT_TIMES_FIELD_NUMBER: _ClassVar[int]
    PUSH_CREDIT_FIELD_NUMBER: _ClassVar[int]
    WITH_METADATA_FIELD_NUMBER: _ClassVar[int]
    WITH_TRUNCATIONS_FIELD_NUMBER: _ClassVar[int]
    KNOWN_VERSION_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    from_index: int
    last_count: int
    limit: int
    after_version: int
    wait_ms: int
    size_limit: int
    accepts_payloads: bool
    with_commit_times: bool
    push_credit: int
    with_metadata: bool
    with_truncations: bool
    known_version: int
    def __init__(self, session_id: _Optional[str] = ..., from_index: _Optional[int] = ..., last_count: _Optional[int] = ..., limit: _Optional[int] = ..., after_version: _Optional[int] = ..., wait_ms: _Optional[int] = ..., size_limit: _Optional[int] = ..., accepts_payloads: _Optional[bool] = ..., with_commit_times: _Optional[bool] = ..., push_credit: _Optional[int] = ..., with_metadata: _Optional[bool] = ..., with_truncations: _Optional[bool] = ..., known_version: _Optional[int] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("messages", "first_index", "next_index", "version", "has_more", "rewrite_version", "payloads", "commit_times", "cluster_id", "closed", "metadata", "truncated", "known_version")
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    NEXT_INDEX_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    REWRITE_VERSION_FIELD_NUMBER: _ClassVar[int]
    PAYLOADS_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIMES_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    KNOWN_VERSION_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedScalarFieldContainer[bytes]
    first_index: int
    next_index: int
    version: int
    has_more: bool
    rewrite_version: int
    payloads: _containers.RepeatedScalarFieldContainer[bytes]
    commit_times: _containers.RepeatedScalarFieldContainer[int]
    cluster_id: int
    closed: bool
    metadata: bytes
    truncated: bool
    known_version: int
    def __init__(self, messages: _Optional[_Iterable[bytes]] = ..., first_index: _Optional[int] = ..., next_index: _Optional[int] = ..., version: _Optional[int] = ..., has_more: _Optional[bool] = ..., rewrite_version: _Optional[int] = ..., payloads: _Optional[_Iterable[bytes]] = ..., commit_times: _Optional[_Iterable[int]] = ..., cluster_id: _Optional[int] = ..., closed: _Optional[bool] = ..., metadata: _Optional[bytes] = ..., truncated: _Optional[bool] = ..., known_version: _Optional[int] = ...) -> None: ...

class WatchPrefixRequest(_message.Message):
    __slots__ = ("prefix", "cursor", "skip_existing", "push_credit")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    SKIP_EXISTING_FIELD_NUMBER: _ClassVar[int]
    PUSH_CREDIT_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    cursor: str
    skip_existing: bool
    push_credit: int
    def __init__(self, prefix: _Optional[str] = ..., cursor: _Optional[str] = ..., skip_existing: _Optional[bool] = ..., push_credit: _Optional[int] = ...) -> None: ...

class WatchPrefixResponse(_message.Message):
    __slots__ = ("changes", "cursor", "deletes_missing")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    DELETES_MISSING_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[SessionChange]
    cursor: str
    deletes_missing: bool
    def __init__(self, changes: _Optional[_Iterable[_Union[SessionChange, _Mapping]]] = ..., cursor: _Optional[str] = ..., deletes_missing: _Optional[bool] = ...) -> None: ...

class SessionChange(_message.Message):
    __slots__ = ("session_id", "version", "update_time", "deleted", "first_index", "next_index", "rewrite_version", "closed")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    UPDATE_TIME_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    NEXT_INDEX_FIELD_NUMBER: _ClassVar[int]
    REWRITE_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    version: int
    update_time: int
    deleted: bool
    first_index: int
    next_index: int
    rewrite_version: int
    closed: bool
    def __init__(self, session_id: _Optional[str] = ..., version: _Optional[int] = ..., update_time: _Optional[int] = ..., deleted: _Optional[bool] = ..., first_index: _Optional[int] = ..., next_index: _Optional[int] = ..., rewrite_version: _Optional[int] = ..., closed: _Optional[bool] = ...) -> None: ...

class ListChangesRequest(_message.Message):
    __slots__ = ("prefix", "position", "skip_existing", "push_credit", "size_limit")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SKIP_EXISTING_FIELD_NUMBER: _ClassVar[int]
    PUSH_CREDIT_FIELD_NUMBER: _ClassVar[int]
    SIZE_LIMIT_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    position: ChangePosition
    skip_existing: bool
    push_credit: int
    size_limit: int
    def __init__(self, prefix: _Optional[str] = ..., position: _Optional[_Union[ChangePosition, _Mapping]] = ..., skip_existing: _Optional[bool] = ..., push_credit: _Optional[int] = ..., size_limit: _Optional[int] = ...) -> None: ...

class ChangePosition(_message.Message):
    __slots__ = ("first_hash", "last_hash", "next_version", "next_delete_version")
    FIRST_HASH_FIELD_NUMBER: _ClassVar[int]
    LAST_HASH_FIELD_NUMBER: _ClassVar[int]
    NEXT_VERSION_FIELD_NUMBER: _ClassVar[int]
    NEXT_DELETE_VERSION_FIELD_NUMBER: _ClassVar[int]
    first_hash: int
    last_hash: int
    next_version: int
    next_delete_version: int
    def __init__(self, first_hash: _Optional[int] = ..., last_hash: _Optional[int] = ..., next_version: _Optional[int] = ..., next_delete_version: _Optional[int] = ...) -> None: ...

class ListChangesResponse(_message.Message):
    __slots__ = ("changes", "position", "has_more", "deletes_missing")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    DELETES_MISSING_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[SessionChange]
    position: ChangePosition
    has_more: bool
    deletes_missing: bool
    def __init__(self, changes: _Optional[_Iterable[_Union[SessionChange, _Mapping]]] = ..., position: _Optional[_Union[ChangePosition, _Mapping]] = ..., has_more: _Optional[bool] = ..., deletes_missing: _Optional[bool] = ...) -> None: ...

class Push(_message.Message):
    __slots__ = ("ids", "read", "watch_prefix", "list_changes")
    IDS_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    WATCH_PREFIX_FIELD_NUMBER: _ClassVar[int]
    LIST_CHANGES_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    read: ReadResponse
    watch_prefix: WatchPrefixResponse
    list_changes: ListChangesResponse
    def __init__(self, ids: _Optional[_Iterable[int]] = ..., read: _Optional[_Union[ReadResponse, _Mapping]] = ..., watch_prefix: _Optional[_Union[WatchPrefixResponse, _Mapping]] = ..., list_changes: _Optional[_Union[ListChangesResponse, _Mapping]] = ...) -> None: ...

class StatRequest(_message.Message):
    __slots__ = ("session_id",)
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    def __init__(self, session_id: _Optional[str] = ...) -> None: ...

class StatResponse(_message.Message):
    __slots__ = ("version", "first_index", "next_index", "update_time", "flushed", "metadata", "closed", "ttl_ms", "writer_epoch", "sequence", "size_bytes")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    NEXT_INDEX_FIELD_NUMBER: _ClassVar[int]
    UPDATE_TIME_FIELD_NUMBER: _ClassVar[int]
    FLUSHED_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    WRITER_EPOCH_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    SIZE_BYTES_FIELD_NUMBER: _ClassVar[int]
    version: int
    first_index: int
    next_index: int
    update_time: int
    flushed: bool
    metadata: bytes
    closed: bool
    ttl_ms: int
    writer_epoch: int
    sequence: int
    size_bytes: int
    def __init__(self, version: _Optional[int] = ..., first_index: _Optional[int] = ..., next_index: _Optional[int] = ..., update_time: _Optional[int] = ..., flushed: _Optional[bool] = ..., metadata: _Optional[bytes] = ..., closed: _Optional[bool] = ..., ttl_ms: _Optional[int] = ..., writer_epoch: _Optional[int] = ..., sequence: _Optional[int] = ..., size_bytes: _Optional[int] = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ("prefix", "cursor", "limit", "order")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    ORDER_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    cursor: str
    limit: int
    order: ListOrder
    def __init__(self, prefix: _Optional[str] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., order: _Optional[_Union[ListOrder, str]] = ...) -> None: ...

class SessionSummary(_message.Message):
    __slots__ = ("session_id", "version", "update_time", "metadata", "sort_prefix", "write_time")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    UPDATE_TIME_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    SORT_PREFIX_FIELD_NUMBER: _ClassVar[int]
    WRITE_TIME_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    version: int
    update_time: int
    metadata: bytes
    sort_prefix: str
    write_time: int
    def __init__(self, session_id: _Optional[str] = ..., version: _Optional[int] = ..., update_time: _Optional[int] = ..., metadata: _Optional[bytes] = ..., sort_prefix: _Optional[str] = ..., write_time: _Optional[int] = ...) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ("sessions", "cursor")
    SESSIONS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    sessions: _containers.RepeatedCompositeFieldContainer[SessionSummary]
    cursor: str
    def __init__(self, sessions: _Optional[_Iterable[_Union[SessionSummary, _Mapping]]] = ..., cursor: _Optional[str] = ...) -> None: ...

class FlushRequest(_message.Message):
    __slots__ = ("session_id",)
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    session_id: str
    def __init__(self, session_id: _Optional[str] = ...) -> None: ...

class FlushResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListPartitionRequest(_message.Message):
    __slots__ = ("first_hash", "prefix", "after_session_id", "limit", "accepts_short_page", "order")
    FIRST_HASH_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    AFTER_SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_SHORT_PAGE_FIELD_NUMBER: _ClassVar[int]
    ORDER_FIELD_NUMBER: _ClassVar[int]
    first_hash: int
    prefix: str
    after_session_id: str
    limit: int
    accepts_short_page: bool
    order: ListOrder
    def __init__(self, first_hash: _Optional[int] = ..., prefix: _Optional[str] = ..., after_session_id: _Optional[str] = ..., limit: _Optional[int] = ..., accepts_short_page: _Optional[bool] = ..., order: _Optional[_Union[ListOrder, str]] = ...) -> None: ...

class ListPartitionResponse(_message.Message):
    __slots__ = ("sessions", "has_more", "last_hash", "last_scanned_id", "next_version")
    SESSIONS_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    LAST_HASH_FIELD_NUMBER: _ClassVar[int]
    LAST_SCANNED_ID_FIELD_NUMBER: _ClassVar[int]
    NEXT_VERSION_FIELD_NUMBER: _ClassVar[int]
    sessions: _containers.RepeatedCompositeFieldContainer[SessionSummary]
    has_more: bool
    last_hash: int
    last_scanned_id: str
    next_version: int
    def __init__(self, sessions: _Optional[_Iterable[_Union[SessionSummary, _Mapping]]] = ..., has_more: _Optional[bool] = ..., last_hash: _Optional[int] = ..., last_scanned_id: _Optional[str] = ..., next_version: _Optional[int] = ...) -> None: ...

class FlushPartitionRequest(_message.Message):
    __slots__ = ("first_hash",)
    FIRST_HASH_FIELD_NUMBER: _ClassVar[int]
    first_hash: int
    def __init__(self, first_hash: _Optional[int] = ...) -> None: ...

class FlushPartitionResponse(_message.Message):
    __slots__ = ("last_hash",)
    LAST_HASH_FIELD_NUMBER: _ClassVar[int]
    last_hash: int
    def __init__(self, last_hash: _Optional[int] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("id", "commit", "delete", "read", "stat", "list_partition", "flush_partition", "preceding_commit_ids", "timeout_ms", "age", "commit_v2", "read_v2", "list_partition_v2", "delete_prefix", "token_name", "commit_v3", "delete_v2", "watch_prefix", "list_changes")
    ID_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    STAT_FIELD_NUMBER: _ClassVar[int]
    LIST_PARTITION_FIELD_NUMBER: _ClassVar[int]
    FLUSH_PARTITION_FIELD_NUMBER: _ClassVar[int]
    PRECEDING_COMMIT_IDS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_V2_FIELD_NUMBER: _ClassVar[int]
    READ_V2_FIELD_NUMBER: _ClassVar[int]
    LIST_PARTITION_V2_FIELD_NUMBER: _ClassVar[int]
    DELETE_PREFIX_FIELD_NUMBER: _ClassVar[int]
    TOKEN_NAME_FIELD_NUMBER: _ClassVar[int]
    COMMIT_V3_FIELD_NUMBER: _ClassVar[int]
    DELETE_V2_FIELD_NUMBER: _ClassVar[int]
    WATCH_PREFIX_FIELD_NUMBER: _ClassVar[int]
    LIST_CHANGES_FIELD_NUMBER: _ClassVar[int]
    id: int
    commit: CommitRequest
    delete: DeleteRequest
    read: ReadRequest
    stat: StatRequest
    list_partition: ListPartitionRequest
    flush_partition: FlushPartitionRequest
    preceding_commit_ids: _containers.RepeatedScalarFieldContainer[str]
    timeout_ms: int
    age: WriteAge
    commit_v2: CommitRequest
    read_v2: ReadRequest
    list_partition_v2: ListPartitionRequest
    delete_prefix: DeletePrefixRequest
    token_name: str
    commit_v3: CommitRequest
    delete_v2: DeleteRequest
    watch_prefix: WatchPrefixRequest
    list_changes: ListChangesRequest
    def __init__(self, id: _Optional[int] = ..., commit: _Optional[_Union[CommitRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ..., read: _Optional[_Union[ReadRequest, _Mapping]] = ..., stat: _Optional[_Union[StatRequest, _Mapping]] = ..., list_partition: _Optional[_Union[ListPartitionRequest, _Mapping]] = ..., flush_partition: _Optional[_Union[FlushPartitionRequest, _Mapping]] = ..., preceding_commit_ids: _Optional[_Iterable[str]] = ..., timeout_ms: _Optional[int] = ..., age: _Optional[_Union[WriteAge, _Mapping]] = ..., commit_v2: _Optional[_Union[CommitRequest, _Mapping]] = ..., read_v2: _Optional[_Union[ReadRequest, _Mapping]] = ..., list_partition_v2: _Optional[_Union[ListPartitionRequest, _Mapping]] = ..., delete_prefix: _Optional[_Union[DeletePrefixRequest, _Mapping]] = ..., token_name: _Optional[str] = ..., commit_v3: _Optional[_Union[CommitRequest, _Mapping]] = ..., delete_v2: _Optional[_Union[DeleteRequest, _Mapping]] = ..., watch_prefix: _Optional[_Union[WatchPrefixRequest, _Mapping]] = ..., list_changes: _Optional[_Union[ListChangesRequest, _Mapping]] = ...) -> None: ...

class WriteAge(_message.Message):
    __slots__ = ("call_ms", "connection_ms")
    CALL_MS_FIELD_NUMBER: _ClassVar[int]
    CONNECTION_MS_FIELD_NUMBER: _ClassVar[int]
    call_ms: int
    connection_ms: int
    def __init__(self, call_ms: _Optional[int] = ..., connection_ms: _Optional[int] = ...) -> None: ...

class RequestBatch(_message.Message):
    __slots__ = ("requests", "watched_routes", "canceled_ids")
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    WATCHED_ROUTES_FIELD_NUMBER: _ClassVar[int]
    CANCELED_IDS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    watched_routes: Routes
    canceled_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ..., watched_routes: _Optional[_Union[Routes, _Mapping]] = ..., canceled_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("id", "commit", "delete", "read", "stat", "list_partition", "flush_partition", "error", "delete_prefix", "withholds_credit", "watch_prefix", "is_subscribed", "list_changes")
    ID_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    STAT_FIELD_NUMBER: _ClassVar[int]
    LIST_PARTITION_FIELD_NUMBER: _ClassVar[int]
    FLUSH_PARTITION_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    DELETE_PREFIX_FIELD_NUMBER: _ClassVar[int]
    WITHHOLDS_CREDIT_FIELD_NUMBER: _ClassVar[int]
    WATCH_PREFIX_FIELD_NUMBER: _ClassVar[int]
    IS_SUBSCRIBED_FIELD_NUMBER: _ClassVar[int]
    LIST_CHANGES_FIELD_NUMBER: _ClassVar[int]
    id: int
    commit: CommitResponse
    delete: DeleteResponse
    read: ReadResponse
    stat: StatResponse
    list_partition: ListPartitionResponse
    flush_partition: FlushPartitionResponse
    error: Error
    delete_prefix: DeletePrefixResponse
    withholds_credit: bool
    watch_prefix: WatchPrefixResponse
    is_subscribed: bool
    list_changes: ListChangesResponse
    def __init__(self, id: _Optional[int] = ..., commit: _Optional[_Union[CommitResponse, _Mapping]] = ..., delete: _Optional[_Union[DeleteResponse, _Mapping]] = ..., read: _Optional[_Union[ReadResponse, _Mapping]] = ..., stat: _Optional[_Union[StatResponse, _Mapping]] = ..., list_partition: _Optional[_Union[ListPartitionResponse, _Mapping]] = ..., flush_partition: _Optional[_Union[FlushPartitionResponse, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., delete_prefix: _Optional[_Union[DeletePrefixResponse, _Mapping]] = ..., withholds_credit: _Optional[bool] = ..., watch_prefix: _Optional[_Union[WatchPrefixResponse, _Mapping]] = ..., is_subscribed: _Optional[bool] = ..., list_changes: _Optional[_Union[ListChangesResponse, _Mapping]] = ...) -> None: ...

class ResponseBatch(_message.Message):
    __slots__ = ("responses", "error", "routes", "announced_routes", "pushes", "ended_ids")
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    ANNOUNCED_ROUTES_FIELD_NUMBER: _ClassVar[int]
    PUSHES_FIELD_NUMBER: _ClassVar[int]
    ENDED_IDS_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[Response]
    error: Error
    routes: Routes
    announced_routes: _containers.RepeatedCompositeFieldContainer[Route]
    pushes: _containers.RepeatedCompositeFieldContainer[Push]
    ended_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, responses: _Optional[_Iterable[_Union[Response, _Mapping]]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., routes: _Optional[_Union[Routes, _Mapping]] = ..., announced_routes: _Optional[_Iterable[_Union[Route, _Mapping]]] = ..., pushes: _Optional[_Iterable[_Union[Push, _Mapping]]] = ..., ended_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class Hello(_message.Message):
    __slots__ = ("token", "requests_routes", "gateway_seed", "token_name", "cluster_id", "address")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_ROUTES_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_SEED_FIELD_NUMBER: _ClassVar[int]
    TOKEN_NAME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    token: str
    requests_routes: bool
    gateway_seed: int
    token_name: str
    cluster_id: int
    address: str
    def __init__(self, token: _Optional[str] = ..., requests_routes: _Optional[bool] = ..., gateway_seed: _Optional[int] = ..., token_name: _Optional[str] = ..., cluster_id: _Optional[int] = ..., address: _Optional[str] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "retry_after_ms", "current_version", "route", "is_expired", "required_size", "expected_sequence", "is_fenced")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    CURRENT_VERSION_FIELD_NUMBER: _ClassVar[int]
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    IS_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_SIZE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    IS_FENCED_FIELD_NUMBER: _ClassVar[int]
    code: ErrorCode
    message: str
    retry_after_ms: int
    current_version: int
    route: Route
    is_expired: bool
    required_size: int
    expected_sequence: int
    is_fenced: bool
    def __init__(self, code: _Optional[_Union[ErrorCode, str]] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., current_version: _Optional[int] = ..., route: _Optional[_Union[Route, _Mapping]] = ..., is_expired: _Optional[bool] = ..., required_size: _Optional[int] = ..., expected_sequence: _Optional[int] = ..., is_fenced: _Optional[bool] = ...) -> None: ...

class GetRoutesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Route(_message.Message):
    __slots__ = ("first_hash", "last_hash", "addresses", "leader_address", "is_sender_leading", "fallback_addresses")
    FIRST_HASH_FIELD_NUMBER: _ClassVar[int]
    LAST_HASH_FIELD_NUMBER: _ClassVar[int]
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    LEADER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    IS_SENDER_LEADING_FIELD_NUMBER: _ClassVar[int]
    FALLBACK_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    first_hash: int
    last_hash: int
    addresses: _containers.RepeatedScalarFieldContainer[str]
    leader_address: str
    is_sender_leading: bool
    fallback_addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, first_hash: _Optional[int] = ..., last_hash: _Optional[int] = ..., addresses: _Optional[_Iterable[str]] = ..., leader_address: _Optional[str] = ..., is_sender_leading: _Optional[bool] = ..., fallback_addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class Routes(_message.Message):
    __slots__ = ("routes", "has_gateways", "cluster_id", "origin_id")
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    HAS_GATEWAYS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_ID_FIELD_NUMBER: _ClassVar[int]
    routes: _containers.RepeatedCompositeFieldContainer[Route]
    has_gateways: bool
    cluster_id: int
    origin_id: int
    def __init__(self, routes: _Optional[_Iterable[_Union[Route, _Mapping]]] = ..., has_gateways: _Optional[bool] = ..., cluster_id: _Optional[int] = ..., origin_id: _Optional[int] = ...) -> None: ...
