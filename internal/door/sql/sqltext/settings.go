package sqltext

import (
	"regexp"
	"strings"
)

// CustomSettingPattern finds, in procedural code, the names of the custom
// settings that it changes. Go and PostgreSQL read it alike, ignoring case.
const CustomSettingPattern = `(?:set_config\s*\(\s*'+|set\s+(?:session\s+)?"?)(\w+\.[\w.]+)`

var customSetting = regexp.MustCompile(`(?i)` + CustomSettingPattern)

// CustomSettings lists the matches of CustomSettingPattern in code.
func CustomSettings(code string) []string {
	var names []string
	for _, match := range customSetting.FindAllStringSubmatch(code, -1) {
		names = append(names, strings.ToLower(match[1]))
	}
	return names
}
