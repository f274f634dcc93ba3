package cli

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"
	"github.com/xhit/go-str2duration/v2"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
)

// durationWithDays adds the units d and w to a duration flag.
type durationWithDays struct{ pflag.Value }

// Set implements pflag.Value.
func (d durationWithDays) Set(text string) error {
	duration, err := str2duration.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("%q is not a duration: expected numbers with the units ms, s, m (minutes), h, d or w, "+
			"such as 30d or 1h30m", text)
	}
	return d.Value.Set(duration.String())
}

// String implements pflag.Value.
func (d durationWithDays) String() string {
	duration, _ := time.ParseDuration(d.Value.String()) // The text is the result of time.Duration.String.
	return clustersettings.FormatDuration(duration)
}
