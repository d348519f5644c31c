"""Works on a branch's bucket with boto3, configured from the environment."""

import io
import os
import random
import unittest

import boto3
import urllib3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = os.environ["BUCKET"]
ENDPOINT = os.environ["AWS_ENDPOINT_URL"]  # boto3 before 1.28 does not read it
s3 = boto3.client("s3", endpoint_url=ENDPOINT)
s3v4 = boto3.client("s3", endpoint_url=ENDPOINT, config=Config(signature_version="s3v4"))
web = urllib3.PoolManager()


def read(key: str) -> bytes:
    return bytes(s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())


class Session(unittest.TestCase):
    def test_transfers_in_parts(self) -> None:
        contents, back = random.Random(1).randbytes(20 << 20), io.BytesIO()
        s3.upload_fileobj(io.BytesIO(contents), BUCKET, "big")
        s3.copy({"Bucket": BUCKET, "Key": "big"}, BUCKET, "big copy")
        s3.download_fileobj(BUCKET, "big copy", back)
        self.assertTrue(contents == back.getvalue() == read("big"))
        self.assertRegex(s3.head_object(Bucket=BUCKET, Key="big")["ETag"], r'^"[0-9a-f]{32}-3"$')

    def test_headers_come_back(self) -> None:
        given = {
            "ContentType": "text/plain; charset=utf-8",
            "ContentEncoding": "gzip",
            "ContentDisposition": 'attachment; filename="a b"',
            "CacheControl": "no-cache",
            "Metadata": {"some-name": "a  b", "under_score": ""},
        }
        s3.put_object(Bucket=BUCKET, Key="headers", Body=b"x", ChecksumAlgorithm="SHA256", **given)
        head = s3.head_object(Bucket=BUCKET, Key="headers", ChecksumMode="ENABLED")
        self.assertEqual(given, {name: head[name] for name in given})
        self.assertEqual("LXEWQrcmsEQBYnyp+6wy9chTD7GQPMTbAiWHF5IaSIE=", head["ChecksumSHA256"])

    def test_awkward_keys(self) -> None:
        keys = sorted("k/" + name for name in ["", "/", "../x", "./", "a b", "a+b", "%41", "é\t", ".tine/x"])
        for key in keys:
            s3.put_object(Bucket=BUCKET, Key=key, Body=io.BytesIO(b""))
            s3.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
        self.assertEqual(keys, [read(key).decode() for key in keys])
        for operation in ["list_objects", "list_objects_v2"]:
            pages = s3.get_paginator(operation).paginate(Bucket=BUCKET, Prefix="k/", PaginationConfig={"PageSize": 2})
            self.assertEqual(keys, list(pages.search("Contents[].Key")))
        boto3.resource("s3", endpoint_url=ENDPOINT).Bucket(BUCKET).objects.filter(Prefix="k/").delete()
        self.assertRaises(s3.exceptions.NoSuchKey, read, keys[0])
        self.assertEqual(0, s3.list_objects_v2(Bucket=BUCKET, Prefix="k/")["KeyCount"])

    def test_a_large_upload_is_refused_clearly(self) -> None:
        with self.assertRaisesRegex(ClientError, "AccessDenied.*reserved"):
            s3.put_object(Bucket=BUCKET, Key=".tine/x", Body=bytes(30 << 20))

    def test_presigned_urls(self) -> None:
        for client in [s3, s3v4]:
            where = {"Bucket": BUCKET, "Key": "signed é+"}
            url = client.generate_presigned_url("put_object", {**where, "ContentType": "a/b"})
            self.assertEqual(403, web.request("PUT", url, body=b"no", headers={"Content-Type": "c/d"}).status)
            self.assertEqual(200, web.request("PUT", url, body=b"yes", headers={"Content-Type": "a/b"}).status)
            reply = web.request("GET", client.generate_presigned_url("get_object", {**where, "ResponseContentType": "e/f"}))
            self.assertEqual((b"yes", "e/f"), (reply.data, reply.headers["Content-Type"]))

    def test_presigned_forms(self) -> None:
        for client in [s3, s3v4]:
            form = client.generate_presigned_post(BUCKET, "up/${filename}", Conditions=[["content-length-range", 1, 5]])
            for status, contents, changes in [
                (204, b"form", {}),
                (400, b"too long", {}),
                (403, b"x", {"key": "elsewhere"}),
                (403, b"x", {"x-amz-meta-extra": "1"}),
                (403, b"x", {"policy": "e30="}),
            ]:
                fields = {**form["fields"], **changes, "file": ("name.txt", contents)}
                self.assertEqual(status, web.request("POST", form["url"], fields=fields).status)
            self.assertEqual(b"form", read("up/name.txt"))


unittest.main()
