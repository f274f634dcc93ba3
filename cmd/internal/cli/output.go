package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
)

// PrintJSON writes value as one line.
func PrintJSON(output io.Writer, value any) error {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := output.Write(EscapeJSON(output, line.Bytes()))
	return err
}

// PrintReport prints the report of a verifying command, and returns an error if it has violations.
// PrintReport writes the report of a verification, and returns an error if violationCount is positive.
func PrintReport(output io.Writer, report interface{ PrintText(io.Writer) }, violationCount int64, isJSON bool) error {
	if !isJSON {
		report.PrintText(output)
	} else if err := PrintJSON(output, report); err != nil {
		return err
	}
	if violationCount > 0 {
		return fmt.Errorf("verification found %d violations", violationCount)
	}
	return nil
}
