package objstore

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

var (
	bucketPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{1,220}[a-z0-9]$`)
	regionPattern = regexp.MustCompile(`^[a-zA-Z0-9-]{1,63}$`)
)

// location is a parsed store URL.
type location struct {
	bucket   string
	prefix   string // empty, or ending in "/"
	endpoint string
	region   string
	profile  string
}

// parseURL parses s3://bucket/prefix?endpoint=...&region=... Its errors quote only the offending
// part, because a URL may hold a secret by mistake.
func parseURL(text string) (location, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil:
		return location{}, errors.Unwrap(err)
	case parsed.Scheme != "s3":
		return location{}, fmt.Errorf("scheme is %q, expected \"s3\"", parsed.Scheme)
	case parsed.User != nil:
		return location{}, errors.New(
			"credentials are not allowed in the URL: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case parsed.Fragment != "":
		return location{}, errors.New("a fragment (#) is not allowed")
	case !bucketPattern.MatchString(parsed.Host):
		return location{}, fmt.Errorf(
			"bucket %q is not a name of 3 or more lowercase letters, digits, dots and hyphens", parsed.Host)
	}
	result := location{bucket: parsed.Host}
	if path := strings.TrimSuffix(strings.TrimPrefix(parsed.Path, "/"), "/"); path != "" {
		for component := range strings.SplitSeq(path, "/") {
			if component == "" || component == "." || component == ".." {
				return location{}, fmt.Errorf("prefix %q has the path component %q", path, component)
			}
		}
		result.prefix = path + "/"
	}
	err = result.parseQuery(parsed.RawQuery)
	return result, err
}

func (l *location) parseQuery(rawQuery string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return fmt.Errorf("query: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		value := query.Get(name)
		switch {
		case name != "endpoint" && name != "region" && name != "profile":
			return fmt.Errorf("unknown parameter %q, expected endpoint, region or profile", name)
		case len(query[name]) > 1:
			return fmt.Errorf("parameter %s appears %d times", name, len(query[name]))
		case name == "region" && !regionPattern.MatchString(value):
			return fmt.Errorf("region %q is not a name such as us-east-1", value)
		case name == "profile" && value == "":
			return errors.New("profile is empty, expected the name of a profile in the AWS configuration files")
		case name == "endpoint":
			if err := validateEndpoint(value); err != nil {
				return err
			}
		}
	}
	l.endpoint, l.region, l.profile = query.Get("endpoint"), query.Get("region"), query.Get("profile")
	return nil
}

func validateEndpoint(text string) error {
	if strings.Contains(text, "@") {
		return errors.New("credentials are not allowed in the endpoint")
	}
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.RawQuery != "" {
		return fmt.Errorf("endpoint %q is not a URL such as http://127.0.0.1:9000", text)
	}
	return nil
}
