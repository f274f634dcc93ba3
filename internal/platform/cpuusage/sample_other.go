//go:build !linux

package cpuusage

import "errors"

func readSample() (sample, error) { return sample{}, errors.ErrUnsupported }
