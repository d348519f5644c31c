# A run's end unmounted a mount that others shared

**How it showed.** The second of two `tine run --local` failed with "was unmounted while the command ran". A run of `make promises` had a like failure, which may have the same cause.

**Found by.** One failure of `TestLocalRunsShareAMountUntilTheLastEnds`. The cause was read, and twenty more runs did not repeat it.

**Cause.** A run announces its directory, and then hands its mount over. If the first message's handler ended while that was being opened, it marked the directory as unused. It was then removed when its maker ended.

**Fix.** The directory of a mount that is being served stays.

**Test.** `TestAMountOutlivesItsMakerThoughTheAnnouncementEndedLate`

**Cost.** None.
