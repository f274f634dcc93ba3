package messagetext

import (
	"testing"
	"time"
)

func TestAppendTime(t *testing.T) {
	for _, microseconds := range []int64{0, 1, -1, 999_999, 1_000_000, 1_799_330_400_012_300} {
		expected := "x" + time.UnixMicro(microseconds).UTC().Format("2006-01-02T15:04:05.000000Z")
		if actual := string(AppendTime([]byte("x"), microseconds)); actual != expected {
			t.Errorf("%d microseconds give %s; expected %s", microseconds, actual, expected)
		}
	}
}
