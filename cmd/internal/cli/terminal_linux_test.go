package cli

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestJSONOnATerminalHasNoControlCharacters(t *testing.T) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("no pseudoterminal is available: %v", err)
	}
	defer controller.Close()
	_ = unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0) // After an error, OpenFile fails.
	number, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	if err != nil {
		t.Fatal(err)
	}
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("no pseudoterminal is available: %v", err)
	}
	defer terminal.Close()
	if err := PrintJSON(terminal, "é\u009b\x7f"); err != nil {
		t.Fatal(err)
	}
	line, err := bufio.NewReader(controller).ReadString('\n')
	if expected := `"é\u009b\u007f"`; strings.TrimSpace(line) != expected {
		t.Errorf("line = %q, error = %v; expected %s", line, err, expected)
	}
}
