// Package clustersettings defines the settings that can delete data or change a promise. They belong
// to the cluster: the controller replicates them, and a node's flags only propose the first revision.
package clustersettings

import (
	"fmt"
	"slices"
	"time"

	"github.com/xhit/go-str2duration/v2"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxDuration keeps the sum of a setting and a monotonic time within a time.Duration.
const maxDuration = 36500 * 24 * time.Hour

// MinBufferLimit and minIndexLimit are the smallest limits other than 0.
const MinBufferLimit, minIndexLimit = 1 << 20, 1 << 20

// Values holds one value for each entry of Definitions, and the limits of the buffer and the index.
type Values struct {
	// Retention is 0 if sessions never expire.
	Retention     time.Duration
	EraseDeadline time.Duration
	DedupWindow   time.Duration
	// BufferLimitOverride, unless 0, replaces the --buffer-limit of every node. No node's flag proposes it.
	BufferLimitOverride int64
	// IndexLimit, unless 0, bounds the index on each node, in bytes. No node's flag proposes it.
	IndexLimit int64
}

// Definition describes one setting.
type Definition struct {
	// Name is the setting's flag without the leading dashes.
	Name        string
	Description string
	// GetField returns the setting's field of values.
	GetField func(values *Values) *time.Duration

	minimum       time.Duration
	canBeDisabled bool
	// isSafer reports whether a promises clients more than b.
	isSafer func(a, b time.Duration) bool
}

// Definitions lists the settings that the nodes' flags propose.
var Definitions = []Definition{
	{
		Name:          "retention",
		Description:   "time without a commit after which a session is deleted; 0 keeps sessions",
		GetField:      func(values *Values) *time.Duration { return &values.Retention },
		minimum:       time.Second,
		canBeDisabled: true,
		isSafer:       func(a, b time.Duration) bool { return IsRetentionShorter(b, a) },
	},
	{
		Name:        "erase-deadline",
		Description: "time in which removed data leaves the bucket and all disks",
		GetField:    func(values *Values) *time.Duration { return &values.EraseDeadline },
		minimum:     5 * time.Second,
		isSafer:     func(a, b time.Duration) bool { return a < b },
	},
	{
		Name:        "dedup-window",
		Description: "minimum time for which a commit_id is remembered",
		GetField:    func(values *Values) *time.Duration { return &values.DedupWindow },
		minimum:     time.Second,
		isSafer:     func(a, b time.Duration) bool { return a > b },
	},
}

// GetDefaults returns the values of a cluster whose nodes have no flags.
func GetDefaults() Values {
	return Values{EraseDeadline: 24 * time.Hour, DedupWindow: 5 * time.Minute}
}

// IsRetentionShorter reports whether retention deletes sessions that other keeps.
func IsRetentionShorter(retention, other time.Duration) bool {
	return retention != 0 && (other == 0 || retention < other)
}

// Validate returns an error that names the flag of the first value outside its range.
func (v Values) Validate() error {
	if limit := v.BufferLimitOverride; limit != 0 && limit < MinBufferLimit {
		return fmt.Errorf("--buffer-limit is %d, but the minimum is %d", limit, MinBufferLimit)
	}
	if limit := v.IndexLimit; limit != 0 && limit < minIndexLimit {
		return fmt.Errorf("--index-limit is %d, but the minimum is %d", limit, minIndexLimit)
	}
	for _, definition := range Definitions {
		value := *definition.GetField(&v)
		if value == 0 && definition.canBeDisabled {
			continue
		}
		if value < definition.minimum {
			return fmt.Errorf("--%s is %v, but the minimum is %v", definition.Name, value, definition.minimum)
		}
		if value > maxDuration {
			return fmt.Errorf("--%s exceeds the maximum of %s", definition.Name, FormatDuration(maxDuration))
		}
	}
	return nil
}

// ChooseSafest returns, for each setting, the value among candidates that promises the most.
// candidates must not be empty.
func ChooseSafest(candidates ...Values) Values {
	chosen := candidates[0]
	for _, definition := range Definitions {
		for _, candidate := range candidates {
			if value := *definition.GetField(&candidate); definition.isSafer(value, *definition.GetField(&chosen)) {
				*definition.GetField(&chosen) = value
			}
		}
	}
	return chosen
}

// ChooseInitial returns revision 1 for a cluster of nodeCount nodes, from the flags of those that
// have reported. Each setting takes the value of a majority of all nodes, or the safest value if all
// have reported and there is no majority. It returns nil while a missing report can change the result.
func ChooseInitial(reported []Values, nodeCount int) *pb.ClusterSettings {
	if len(reported) == 0 {
		return nil
	}
	chosen := ChooseSafest(reported...)
	for _, definition := range Definitions {
		counts := map[time.Duration]int{}
		for _, values := range reported {
			counts[*definition.GetField(&values)]++
		}
		index := slices.IndexFunc(reported, func(values Values) bool {
			return counts[*definition.GetField(&values)] > nodeCount/2
		})
		if index >= 0 {
			*definition.GetField(&chosen) = *definition.GetField(&reported[index])
		} else if len(reported) < nodeCount {
			return nil
		}
	}
	return chosen.ToProto(1)
}

// FromProto converts settings. A value outside the range of time.Duration gives one that Validate refuses.
func FromProto(settings *pb.ClusterSettings) Values {
	toDuration := func(milliseconds int64) time.Duration {
		limit := maxDuration.Milliseconds() + 1
		return time.Duration(max(-limit, min(milliseconds, limit))) * time.Millisecond
	}
	return Values{
		Retention:     toDuration(settings.GetRetentionMs()),
		EraseDeadline: toDuration(settings.GetEraseDeadlineMs()),
		DedupWindow:   toDuration(settings.GetDedupWindowMs()),

		BufferLimitOverride: settings.GetBufferLimitBytes(),
		IndexLimit:          settings.GetIndexLimitBytes(),
	}
}

// ToProto returns v as the given revision, truncated to milliseconds.
func (v Values) ToProto(revision uint64) *pb.ClusterSettings {
	return &pb.ClusterSettings{
		Revision:        revision,
		RetentionMs:     v.Retention.Milliseconds(),
		EraseDeadlineMs: v.EraseDeadline.Milliseconds(),
		DedupWindowMs:   v.DedupWindow.Milliseconds(),

		BufferLimitBytes: v.BufferLimitOverride,
		IndexLimitBytes:  v.IndexLimit,
	}
}

// FormatDuration returns duration in the syntax of a flag, with days as the largest unit.
func FormatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case duration == 0:
		return "0"
	case duration < day:
		return str2duration.String(duration)
	case duration%day == 0:
		return fmt.Sprintf("%dd", duration/day)
	default:
		return fmt.Sprintf("%dd%s", duration/day, str2duration.String(duration%day))
	}
}
