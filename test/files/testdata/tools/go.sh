export GOTOOLCHAIN=local GOPROXY=off GOFLAGS=-trimpath
mkdir -p .config/go/telemetry greet
echo off > .config/go/telemetry/mode
export XDG_CONFIG_HOME=$PWD/.config
printf 'module example.com/hello\ngo 1.21\n' > go.mod
printf 'package greet\nconst Text = "hello"\n' > greet/greet.go
printf 'package main\nimport "example.com/hello/greet"\nfunc main() { println(greet.Text) }\n' > main.go

go build -o hello .
./hello 2>&1
sed -i s/hello/again/ greet/greet.go
go build -o hello .
./hello 2>&1
cksum hello
