"""The main job: from submitting an edit until it is live, under checked traffic, and the bytes added."""
