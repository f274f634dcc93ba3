package messagetext

import "bytes"

// JSONMember is a member of an object, or an element of an array. Its fields alias the input.
type JSONMember struct {
	// QuotedName is the JSON string, and nil for an element.
	QuotedName []byte
	Value      []byte
}

// AppendJSONMembers validates an object or an array, and appends its members or elements.
func AppendJSONMembers(members []JSONMember, data []byte) (_ []JSONMember, isAccepted bool) {
	offset := skipWhitespace(data, 0)
	closer := byte(']')
	if opener := getByte(data, offset); opener == '{' {
		closer = '}'
	} else if opener != '[' {
		return members, false
	}
	offset = skipWhitespace(data, offset+1)
	for hasMore := getByte(data, offset) != closer; hasMore; {
		var member JSONMember
		valueStart := offset
		if closer == '}' {
			valueStart = skipName(data, offset)
		}
		end := skipValue(data, valueStart, 0)
		if end == rejected {
			return members, false
		}
		if closer == '}' {
			member.QuotedName = data[offset : bytes.LastIndexByte(data[:valueStart], '"')+1]
		}
		member.Value = data[valueStart:end:end]
		members = append(members, member)
		offset = skipWhitespace(data, end)
		hasMore = getByte(data, offset) == ','
		if hasMore {
			offset = skipWhitespace(data, offset+1)
		}
	}
	return members, getByte(data, offset) == closer && skipWhitespace(data, offset+1) == len(data)
}
