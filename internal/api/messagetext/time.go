package messagetext

import "time"

// AppendTime appends Unix microseconds in RFC 3339, in UTC. The fixed width makes the strings sortable.
func AppendTime(destination []byte, microseconds int64) []byte {
	// The time package has a fast path for this layout, but none for a fraction of fixed width.
	value := time.UnixMicro(microseconds).UTC()
	destination = value.AppendFormat(destination, time.RFC3339)
	destination = append(destination[:len(destination)-1], ".000000Z"...)
	for index, fraction := len(destination)-2, value.Nanosecond()/1000; fraction > 0; index, fraction = index-
		1, fraction/10 {
		destination[index] = '0' + byte(fraction%10)
	}
	return destination
}
