"""uploads.py [NAME COUNT] stores so many objects under $UPLOADS, and prints all that is there."""

import hashlib
import os
import sys

import boto3

s3, bucket, prefix = boto3.client("s3"), os.environ["TINE_BUCKET"], os.environ["UPLOADS"]
for n in range(int(sys.argv[2]) if sys.argv[1:] else 0):
    s3.put_object(Bucket=bucket, Key=f"{prefix}{sys.argv[1]}-{n}", Body=f"{sys.argv[1]} {n}\n".encode() * 2000)
for found in s3.list_objects_v2(Bucket=bucket, Prefix=prefix).get("Contents", []):
    contents = s3.get_object(Bucket=bucket, Key=found["Key"])["Body"].read()
    print(found["Key"].removeprefix(prefix), hashlib.sha256(contents).hexdigest())
