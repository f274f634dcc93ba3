package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
)

// header is the first line of a history file. One Operation follows on each further line.
type header struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
}

var currentHeader = header{Format: "qcommit-history", Version: 1}

// Write writes operations as a history file.
func Write(destination io.Writer, operations []Operation) error {
	writer := bufio.NewWriter(destination)
	encoder := json.NewEncoder(writer)
	if err := encoder.Encode(currentHeader); err != nil {
		return err
	}
	for index := range operations {
		if err := encoder.Encode(&operations[index]); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// Read parses a history file. Concatenating the results of several files merges them.
func Read(source io.Reader) ([]Operation, error) {
	decoder := json.NewDecoder(source)
	decoder.DisallowUnknownFields()
	var fileHeader header
	if err := decoder.Decode(&fileHeader); err != nil || fileHeader != currentHeader {
		return nil, fmt.Errorf(`line 1: expected {"format":%q,"version":%d}`,
			currentHeader.Format, currentHeader.Version)
	}
	var operations []Operation
	for {
		var operation Operation
		err := decoder.Decode(&operation)
		if errors.Is(err, io.EOF) {
			return operations, nil
		}
		if err == nil {
			err = operation.validateFields()
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(operations)+2, err)
		}
		operations = append(operations, operation)
	}
}

func (o *Operation) validateFields() error {
	hasSession := slices.Contains([]Kind{KindCommit, KindDelete, KindRead, KindStat, KindWatch}, o.Kind)
	switch {
	case !hasSession && !slices.Contains([]Kind{KindList, KindFlush, KindExport}, o.Kind):
		return fmt.Errorf("unknown kind %q", o.Kind)
	case hasSession && o.SessionID == "":
		return fmt.Errorf("%s without session_id", o.Kind)
	case o.ReturnTime < o.CallTime:
		return fmt.Errorf("return_time %d is before call_time %d", o.ReturnTime, o.CallTime)
	}
	return nil
}
