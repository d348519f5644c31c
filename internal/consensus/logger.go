package consensus

import (
	"fmt"
	"log/slog"
)

// libraryLogger passes the warnings of Raft and Pebble to slog.
type libraryLogger struct{ log *slog.Logger }

func (libraryLogger) Debug(...any)                   {}
func (libraryLogger) Debugf(string, ...any)          {}
func (libraryLogger) Info(...any)                    {}
func (libraryLogger) Infof(string, ...any)           {}
func (l libraryLogger) Warning(v ...any)             { l.log.Warn(fmt.Sprint(v...)) }
func (l libraryLogger) Warningf(f string, v ...any)  { l.log.Warn(fmt.Sprintf(f, v...)) }
func (l libraryLogger) Error(v ...any)               { l.log.Error(fmt.Sprint(v...)) }
func (l libraryLogger) Errorf(f string, v ...any)    { l.log.Error(fmt.Sprintf(f, v...)) }
func (libraryLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (libraryLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (libraryLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (libraryLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
