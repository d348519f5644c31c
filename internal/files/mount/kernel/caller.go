package kernel

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
)

// CallOf returns the number of the system call in which a thread is asleep, or -1. It reports whether /proc lets this process know.
func CallOf(thread uint32) (number int, known bool) {
	call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
	digits, _, _ := bytes.Cut(call, []byte(" "))
	if number, err := strconv.Atoi(string(digits)); err == nil {
		return number, true
	}
	return -1, err == nil
}
